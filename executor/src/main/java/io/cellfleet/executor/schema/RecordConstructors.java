package io.cellfleet.executor.schema;

import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Tells from a record's class file whether decoding it runs application code. */
public final class RecordConstructors {
  private static final ClassValue<Boolean> RUNS_CODE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          List<ClassNode> hierarchy =
              new ClassFiles().listHierarchy(type.getClassLoader(), Type.getInternalName(type));
          String descriptor =
              Type.getMethodDescriptor(
                  Type.VOID_TYPE,
                  Stream.of(type.getRecordComponents())
                      .map(component -> Type.getType(component.getType()))
                      .toArray(Type[]::new));
          return hierarchy.isEmpty()
              || hierarchy.getFirst().methods.stream()
                  .filter(method -> method.name.equals("<init>") && method.desc.equals(descriptor))
                  .flatMap(method -> Stream.of(method.instructions.toArray()))
                  .anyMatch(instruction -> !isFieldInitialization(instruction));
        }
      };

  private RecordConstructors() {}

  /**
   * Returns whether the canonical constructor of {@code recordType} does more than assign fields.
   */
  public static boolean runsCode(Class<?> recordType) {
    return RUNS_CODE.get(recordType);
  }

  private static boolean isFieldInitialization(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return (opcode >= Opcodes.ILOAD && opcode <= Opcodes.ALOAD)
        || opcode == Opcodes.PUTFIELD
        || opcode == Opcodes.RETURN
        || (instruction instanceof MethodInsnNode call && call.owner.equals("java/lang/Record"));
  }
}
