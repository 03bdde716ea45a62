package io.cellfleet.simulator.mutation;

import io.cellfleet.simulator.Simulation;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.fleet.NodeFactory;
import io.cellfleet.simulator.fleet.Scenario;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Loads a private copy of the core and the simulator, in which a mutation's classes come first. */
final class MutantLoader extends URLClassLoader {
  /** The only type of the simulator that all copies share. */
  public interface SeedRunner {
    /** Returns the summary of the seed's violation, if it has one. */
    Optional<String> runSeed(long seed, String modeName, List<String> focusNames);
  }

  /** Runs the copy of the core that has the same class loader as this class. */
  public static final class LocalSeedRunner implements SeedRunner {
    @Override
    public Optional<String> runSeed(long seed, String modeName, List<String> focusNames) {
      Set<Choice> focus = focusNames.stream().map(Choice::valueOf).collect(Collectors.toSet());
      return Simulation.runSeed(
              seed, Scenario.Mode.valueOf(modeName), focus, NodeFactory.PRODUCTION, null)
          .violation()
          .map(violation -> violation.getSummary());
    }
  }

  MutantLoader(Path classDirectory) throws IOException {
    super(
        new URL[] {
          classDirectory.toUri().toURL(),
          MutantLoader.class.getProtectionDomain().getCodeSource().getLocation()
        },
        MutantLoader.class.getClassLoader());
  }

  SeedRunner createRunner() throws ReflectiveOperationException {
    return loadClass(LocalSeedRunner.class.getName())
        .asSubclass(SeedRunner.class)
        .getConstructor()
        .newInstance();
  }

  /**
   * Libraries and generated messages are shared, so that they are compiled to machine code once.
   */
  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("io.cellfleet.")
        || name.startsWith("io.cellfleet.core.proto.")
        || name.equals(SeedRunner.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }
}
