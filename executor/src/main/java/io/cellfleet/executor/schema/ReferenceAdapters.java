package io.cellfleet.executor.schema;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Resolves the static adapter that Kotlin generates for a reference to a method whose result the
 * functional interface discards.
 */
public final class ReferenceAdapters {
  private static final String NULL_CHECK_OWNER = "kotlin/jvm/internal/Intrinsics";

  /** None of these can compute an argument. A constant names the parameter of a null check. */
  private static final Set<Integer> FORWARDING_OPCODES =
      Set.of(Opcodes.ALOAD, Opcodes.LDC, Opcodes.CHECKCAST, Opcodes.POP, Opcodes.RETURN);

  private ReferenceAdapters() {}

  /**
   * Returns the name of the method to which a static method only forwards its parameters, or
   * nothing if it does anything else.
   *
   * @param owner the internal name of the class that declares the static method
   */
  public static Optional<String> findTargetName(
      ClassFiles classFiles, ClassLoader loader, String owner, String name, String descriptor) {
    return classFiles.listHierarchy(loader, owner).stream()
        .limit(1)
        .flatMap(type -> type.methods.stream())
        .filter(method -> method.name.equals(name) && method.desc.equals(descriptor))
        .findFirst()
        .flatMap(ReferenceAdapters::findTargetName);
  }

  private static Optional<String> findTargetName(MethodNode adapter) {
    List<AbstractInsnNode> others =
        Stream.of(adapter.instructions.toArray()).filter(step -> !isForwarding(step)).toList();
    return others.size() == 1
            && others.getFirst() instanceof MethodInsnNode call
            && call.getOpcode() != Opcodes.INVOKESTATIC
            && Type.getArgumentCount(call.desc) + 1 == Type.getArgumentCount(adapter.desc)
        ? Optional.of(call.name)
        : Optional.empty();
  }

  private static boolean isForwarding(AbstractInsnNode instruction) {
    return instruction.getOpcode() < 0 // A label
        || FORWARDING_OPCODES.contains(instruction.getOpcode())
        || (instruction instanceof MethodInsnNode call && call.owner.equals(NULL_CHECK_OWNER));
  }
}
