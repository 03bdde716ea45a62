package io.cellfleet.executor;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.Set;

/**
 * Inserts {@link WorkerThread#checkCancellation} at each method entry, backward branch and switch,
 * so that every loop and recursion in application code passes a check. Inserts the calls of {@link
 * HeapErrorInspections} too, so that the code cannot hide a full heap.
 *
 * <p>Invariant: a class that the JVM verifies is still verified afterwards. A check changes neither
 * the operand stack nor a local variable, so each method keeps its compiler's stack map frames.
 * Computing new ones would need the superclasses of every type, including absent ones.
 */
final class CancellationInstrumenter {
  static final ClassDesc WORKER_THREAD = ClassDesc.of(WorkerThread.class.getName());
  private static final ClassFile CLASS_FILE =
      ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  /** The instructions, and the padding that a switch after them can gain. */
  private static final int MAX_CHECK_BYTES = 7;

  private CancellationInstrumenter() {}

  static byte[] instrumentClass(byte[] bytes) {
    return CLASS_FILE.transformClass(
        CLASS_FILE.parse(bytes),
        ClassTransform.transformingMethods(CancellationInstrumenter::instrumentMethod));
  }

  private static void instrumentMethod(MethodBuilder method, MethodElement element) {
    if (element instanceof CodeAttribute code) {
      var inspections = new HeapErrorInspections(code);
      if (keepsShortBranches(code, inspections)) {
        method.transformCode(code, new CheckInserter(code, inspections));
        return;
      }
    }
    method.with(element);
  }

  /** A branch over more than 32 KiB would be split in two, which needs a further frame. */
  private static boolean keepsShortBranches(CodeAttribute code, HeapErrorInspections inspections) {
    long checkCount =
        1 + code.elementStream().filter(new CheckInserter(code, inspections)::visitElement).count();
    return code.codeLength() + (checkCount + inspections.getCallCount()) * MAX_CHECK_BYTES
        <= Short.MAX_VALUE;
  }

  private static final class CheckInserter implements CodeTransform {
    private final CodeAttribute code;
    private final Set<Label> precedingLabels = new HashSet<>();
    private final HeapErrorInspections inspections;

    CheckInserter(CodeAttribute code, HeapErrorInspections inspections) {
      this.code = code;
      this.inspections = inspections;
    }

    @Override
    public void atStart(CodeBuilder builder) {
      insertCheck(builder);
      inspections.insertAtStart(builder);
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      inspections.insertBefore(builder, element);
      if (visitElement(element)) {
        insertCheck(builder);
      }
      if (element instanceof ExceptionCatch entry) {
        inspections.addHandlerEntry(builder, entry);
      } else {
        builder.with(element);
      }
    }

    @Override
    public void atEnd(CodeBuilder builder) {
      // The frames refer to labels, so a new attribute gets the new offsets.
      code.findAttribute(Attributes.stackMapTable())
          .ifPresent(frames -> builder.with(StackMapTableAttribute.of(frames.entries())));
    }

    /** Returns whether a check must precede {@code element}. Called with each element in order. */
    boolean visitElement(CodeElement element) {
      if (element instanceof LabelTarget target) {
        precedingLabels.add(target.label());
      }
      return switch (element) {
        case BranchInstruction branch -> precedingLabels.contains(branch.target());
        case LookupSwitchInstruction _, TableSwitchInstruction _ -> true;
        default -> false;
      };
    }

    private static void insertCheck(CodeBuilder builder) {
      builder.invokestatic(WORKER_THREAD, "checkCancellation", ConstantDescs.MTD_void);
    }
  }
}
