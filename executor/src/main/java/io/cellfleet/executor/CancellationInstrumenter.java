package io.cellfleet.executor;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Set;

/**
 * Inserts {@link WorkerThread#checkCancellation} at each method entry, backward branch and switch,
 * so that every loop and recursion in application code passes a check. Inserts {@link
 * WorkerThread#inspectCaught} into each {@code catch} block, so that none can hide a full heap.
 *
 * <p>Invariant: a class that the JVM verifies is still verified afterwards. A check changes neither
 * the operand stack nor a local variable, so each method keeps its compiler's stack map frames.
 * Computing new ones would need the superclasses of every type, including absent ones.
 */
final class CancellationInstrumenter {
  private static final ClassDesc WORKER_THREAD = ClassDesc.of(WorkerThread.class.getName());
  private static final ClassFile CLASS_FILE =
      ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  private static final MethodTypeDesc INSPECTION_TYPE =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object);

  /** The instructions, and the padding that a switch after them can gain. */
  private static final int MAX_CHECK_BYTES = 7;

  private CancellationInstrumenter() {}

  static byte[] instrumentClass(byte[] bytes) {
    return CLASS_FILE.transformClass(
        CLASS_FILE.parse(bytes),
        ClassTransform.transformingMethods(CancellationInstrumenter::instrumentMethod));
  }

  private static void instrumentMethod(MethodBuilder method, MethodElement element) {
    if (element instanceof CodeAttribute code && keepsShortBranches(code)) {
      method.transformCode(code, new CheckInserter(code));
    } else {
      method.with(element);
    }
  }

  /** A branch over more than 32 KiB would be split in two, which needs a further frame. */
  private static boolean keepsShortBranches(CodeAttribute code) {
    long checkCount =
        1 + code.elementStream().filter(new CheckInserter(code)::visitElement).count();
    return code.codeLength() + (checkCount + listCatchLabels(code).size()) * MAX_CHECK_BYTES
        <= Short.MAX_VALUE;
  }

  /** Omits a handler that covers itself, in which a call that overflows the stack would loop. */
  private static Set<Label> listCatchLabels(CodeAttribute code) {
    Set<Label> labels = new HashSet<>();
    code.exceptionHandlers().stream()
        .filter(entry -> entry.catchType().isPresent())
        .forEach(entry -> labels.add(entry.handler()));
    for (ExceptionCatch entry : code.exceptionHandlers()) {
      int handlerIndex = code.labelToBci(entry.handler());
      if (code.labelToBci(entry.tryStart()) <= handlerIndex
          && handlerIndex < code.labelToBci(entry.tryEnd())) {
        labels.remove(entry.handler());
      }
    }
    return labels;
  }

  private static final class CheckInserter implements CodeTransform {
    private final CodeAttribute code;
    private final Set<Label> precedingLabels = new HashSet<>();
    private final Set<Label> catchLabels;
    private boolean isAtCatchStart;

    CheckInserter(CodeAttribute code) {
      this.code = code;
      catchLabels = listCatchLabels(code);
    }

    @Override
    public void atStart(CodeBuilder builder) {
      insertCheck(builder);
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      if (element instanceof LabelTarget target && catchLabels.contains(target.label())) {
        isAtCatchStart = true;
      } else if (isAtCatchStart && element instanceof Instruction) {
        isAtCatchStart = false;
        // A frame identifies an uninitialized object by the label of its instruction.
        if (!(element instanceof NewObjectInstruction)) {
          builder.dup().invokestatic(WORKER_THREAD, "inspectCaught", INSPECTION_TYPE);
        }
      }
      if (visitElement(element)) {
        insertCheck(builder);
      }
      builder.with(element);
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
