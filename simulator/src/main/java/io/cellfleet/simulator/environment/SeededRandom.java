package io.cellfleet.simulator.environment;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The source of every choice in one simulation. */
public final class SeededRandom implements RandomGenerator {
  private final SplittableRandom source;
  private Set<Choice> focus = Set.of();

  public SeededRandom(long seed) {
    source = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return source.nextLong();
  }

  /** Forces these outcomes from now on. The same random numbers are drawn either way. */
  public void setFocus(Set<Choice> choices) {
    focus = choices;
  }

  public boolean isForced(Choice choice) {
    return focus.contains(choice);
  }

  /** Returns {@code forcedValue} if the focus has {@code choice}, or else {@code drawnValue}. */
  public <T> T applyFocus(Choice choice, T forcedValue, T drawnValue) {
    return isForced(choice) ? forcedValue : drawnValue;
  }

  public boolean drawChoice(Choice choice, double probability) {
    return nextBoolean(probability) || isForced(choice);
  }

  public Choice pickChoice(Choice... choices) {
    Choice drawn = pickElement(List.of(choices));
    return Stream.of(choices).filter(this::isForced).findFirst().orElse(drawn);
  }

  public boolean nextBoolean(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  /** Draws from {@code min..max}, both positive, with every order of magnitude equally likely. */
  public long nextLogUniform(long min, long max) {
    double exponent = nextDouble() * StrictMath.log((max + 1.0) / min);
    return Math.clamp((long) (min * StrictMath.exp(exponent)), min, max);
  }

  public <T> T pickElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }
}
