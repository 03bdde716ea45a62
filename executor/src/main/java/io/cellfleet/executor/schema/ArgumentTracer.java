package io.cellfleet.executor.schema;

import com.google.common.collect.Sets;
import io.cellfleet.executor.schema.CallGraph.CallSite;
import io.cellfleet.executor.schema.CallGraph.MethodCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the instructions that produce the arguments of a call. It follows local variables, casts,
 * branches and the parameters of the calling methods. Not thread-safe.
 */
final class ArgumentTracer {
  /** Stands for whatever produces a parameter, which is counted from 0 without the receiver. */
  static final class Parameter extends InsnNode {
    final int parameterIndex;

    Parameter(int parameterIndex) {
      super(Opcodes.NOP);
      this.parameterIndex = parameterIndex;
    }
  }

  /** Keeps the producer of a value that is copied or cast. */
  private static final class ProducerInterpreter extends SourceInterpreter {
    private int parameterCount;

    ProducerInterpreter() {
      super(Opcodes.ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      boolean receiver = isInstanceMethod && local == 0;
      return new SourceValue(
          type.getSize(), receiver ? new InsnNode(Opcodes.NOP) : new Parameter(parameterCount++));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      return instruction.getOpcode() == Opcodes.CHECKCAST
          ? value
          : super.unaryOperation(instruction, value);
    }
  }

  /** The producers of the traced arguments, as seen within the method that {@code call} calls. */
  private record Step(CallSite call, List<AbstractInsnNode> producers, boolean conditional) {}

  /**
   * One producer per argument.
   *
   * @param conditional whether branches offer other producers, so that these may never be passed
   */
  record Arguments(List<AbstractInsnNode> producers, boolean conditional) {}

  private final CallGraph graph;
  private final Map<MethodCode, Frame<SourceValue>[]> frames = new HashMap<>();

  ArgumentTracer(CallGraph graph) {
    this.graph = graph;
  }

  /** Returns each possible combination of producers, with one per argument of {@code call}. */
  Set<Arguments> traceArguments(CallSite call) {
    List<AbstractInsnNode> parameters =
        IntStream.range(0, Type.getArgumentCount(call.instruction().desc))
            .<AbstractInsnNode>mapToObj(Parameter::new)
            .toList();
    Set<Arguments> results = new HashSet<>();
    traceStep(new Step(call, parameters, false), new HashSet<>(), results);
    return results;
  }

  private void traceStep(Step step, Set<Step> visited, Set<Arguments> results) {
    if (!visited.add(step)) {
      return;
    }
    Set<List<AbstractInsnNode>> combinations = substituteParameters(step);
    boolean conditional = step.conditional() || combinations.size() > 1;
    for (List<AbstractInsnNode> producers : combinations) {
      MethodCode method = step.call().caller();
      boolean hasParameter = producers.stream().anyMatch(Parameter.class::isInstance);
      if (!hasParameter || graph.hasUnknownCaller(method)) {
        results.add(new Arguments(producers, conditional));
      }
      if (hasParameter) {
        for (CallSite caller : graph.listCallers(method)) {
          traceStep(new Step(caller, producers, conditional), visited, results);
        }
      }
    }
  }

  private Set<List<AbstractInsnNode>> substituteParameters(Step step) {
    MethodCode caller = step.call().caller();
    int instructionIndex = caller.node().instructions.indexOf(step.call().instruction());
    Frame<SourceValue> frame =
        frames.computeIfAbsent(caller, ArgumentTracer::computeFrames)[instructionIndex];
    if (frame == null) {
      return Set.of(); // The call is unreachable.
    }
    int firstIndex = frame.getStackSize() - Type.getArgumentCount(step.call().instruction().desc);
    List<Set<AbstractInsnNode>> candidates = new ArrayList<>();
    for (AbstractInsnNode producer : step.producers()) {
      candidates.add(
          producer instanceof Parameter parameter
              ? frame.getStack(firstIndex + parameter.parameterIndex).insns
              : Set.of(producer));
    }
    return Sets.cartesianProduct(candidates);
  }

  /**
   * Returns the producers of the operand at {@code stackDepth} of {@code instructions}, 0 for the
   * top.
   */
  static Set<AbstractInsnNode> findProducers(
      MethodCode method, List<AbstractInsnNode> instructions, int stackDepth) {
    Frame<SourceValue>[] methodFrames = computeFrames(method);
    Set<AbstractInsnNode> producers = new HashSet<>();
    for (AbstractInsnNode instruction : instructions) {
      Frame<SourceValue> frame = methodFrames[method.node().instructions.indexOf(instruction)];
      if (frame != null) {
        producers.addAll(frame.getStack(frame.getStackSize() - 1 - stackDepth).insns);
      }
    }
    return producers;
  }

  private static Frame<SourceValue>[] computeFrames(MethodCode method) {
    try {
      return new Analyzer<>(new ProducerInterpreter()).analyze(method.owner(), method.node());
    } catch (AnalyzerException e) {
      throw new IllegalArgumentException(
          "Cannot analyze method %s.%s: %s"
              .formatted(method.owner(), method.node().name, e.getMessage()),
          e);
    }
  }
}
