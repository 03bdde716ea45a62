package io.cellfleet.executor.schema;

import io.cellfleet.executor.schema.CallGraph.MethodCode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Finds the lambdas that the constants of an enum pass to its constructor for one field. */
final class ConstantLambdas {
  private ConstantLambdas() {}

  /** Returns an empty result if the field {@code fieldName} can have any other value. */
  static Optional<List<InvokeDynamicInsnNode>> findLambdas(ClassNode enumClass, String fieldName) {
    List<MethodNode> constructors =
        enumClass.methods.stream().filter(method -> method.name.equals("<init>")).toList();
    boolean isFinal =
        enumClass.fields.stream()
            .anyMatch(
                field -> field.name.equals(fieldName) && (field.access & Opcodes.ACC_FINAL) != 0);
    // An enum is final unless a constant has a body, whose constructor is a further caller.
    if (!isFinal || (enumClass.access & Opcodes.ACC_FINAL) == 0 || constructors.size() != 1) {
      return Optional.empty();
    }
    var constructor = new MethodCode(enumClass.name, constructors.getFirst());
    List<AbstractInsnNode> values = new ArrayList<>();
    for (AbstractInsnNode instruction : constructor.node().instructions) {
      if (instruction instanceof FieldInsnNode field
          && field.getOpcode() == Opcodes.PUTFIELD
          && field.name.equals(fieldName)) {
        for (AbstractInsnNode producer :
            ArgumentTracer.findProducers(constructor, List.of(field), 0)) {
          if (!(producer instanceof ArgumentTracer.Parameter parameter)) {
            return Optional.empty();
          }
          int parameterCount = Type.getArgumentCount(constructor.node().desc);
          values.addAll(findArguments(enumClass, parameterCount - 1 - parameter.parameterIndex));
        }
      }
    }
    List<InvokeDynamicInsnNode> lambdas = new ArrayList<>();
    for (AbstractInsnNode value : values) {
      if (value instanceof InvokeDynamicInsnNode lambda
          && Type.getArgumentCount(lambda.desc) == 0) {
        lambdas.add(lambda);
      } else {
        return Optional.empty();
      }
    }
    return lambdas.isEmpty() ? Optional.empty() : Optional.of(lambdas);
  }

  /** Returns the producers of the constructor's argument at {@code stackDepth}, 0 for the last. */
  private static Set<AbstractInsnNode> findArguments(ClassNode enumClass, int stackDepth) {
    Set<AbstractInsnNode> producers = new LinkedHashSet<>();
    for (MethodNode method : enumClass.methods) {
      List<AbstractInsnNode> calls = new ArrayList<>();
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call
            && call.owner.equals(enumClass.name)
            && call.name.equals("<init>")) {
          calls.add(call);
        }
      }
      if (!calls.isEmpty()) {
        producers.addAll(
            ArgumentTracer.findProducers(
                new MethodCode(enumClass.name, method), calls, stackDepth));
      }
    }
    return producers;
  }
}
