package io.cellfleet.executor;

import static io.cellfleet.executor.CancellationInstrumenter.WORKER_THREAD;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Inserts the calls with which the {@link HeapGuard} learns of an {@link OutOfMemoryError} that one
 * method could discard: in a {@code catch} or {@code finally} block, as a lambda's argument, or in
 * a future of the JDK, whose own code is not instrumented. Not thread-safe.
 *
 * <p>Invariant: no handler covers its own inspection, since one that overflows the stack would
 * loop.
 */
final class HeapErrorInspections {
  private static final MethodTypeDesc INSPECTION_TYPE =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object);

  /** The classes that store any {@link Throwable} of the code that they run. */
  private static final Pattern FUTURE_CLASS =
      Pattern.compile(
          "java/util/concurrent/(\\w*(Future|Task)|Completion\\w+|CountedCompleter|RecursiveAction)");

  private final CodeAttribute code;
  private final Set<Label> handlerLabels = new HashSet<>();
  private final List<Integer> exceptionSlots;
  private boolean usesFuture;
  private boolean isAtHandlerStart;

  HeapErrorInspections(CodeAttribute code) {
    this.code = code;
    exceptionSlots = listExceptionSlots(code.parent().orElseThrow());
    Map<Integer, Integer> storeEndIndexes = new HashMap<>();
    int index = 0;
    for (CodeElement element : code) {
      if (element instanceof Instruction instruction) {
        if (instruction instanceof StoreInstruction) {
          storeEndIndexes.put(index, index + instruction.sizeInBytes());
        } else if (instruction instanceof InvokeInstruction call) {
          usesFuture |= FUTURE_CLASS.matcher(call.owner().asInternalName()).matches();
        }
        index += instruction.sizeInBytes();
      }
    }
    code.exceptionHandlers().forEach(entry -> handlerLabels.add(entry.handler()));
    for (ExceptionCatch entry : code.exceptionHandlers()) {
      // A finally block's entry covers only its first store. That of a monitor covers more.
      if (coversHandler(entry)
          && storeEndIndexes.getOrDefault(code.labelToBci(entry.handler()), -1)
              != code.labelToBci(entry.tryEnd())) {
        handlerLabels.remove(entry.handler());
      }
    }
  }

  /** Returns the local variables of a lambda's {@link Throwable} parameters. */
  private static List<Integer> listExceptionSlots(MethodModel method) {
    List<Integer> slots = new ArrayList<>();
    if (method.flags().has(AccessFlag.SYNTHETIC) && !method.flags().has(AccessFlag.BRIDGE)) {
      int slot = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
      for (ClassDesc type : method.methodTypeSymbol().parameterList()) {
        if (type.equals(ConstantDescs.CD_Throwable)) {
          slots.add(slot);
        }
        slot += TypeKind.from(type).slotSize();
      }
    }
    return slots;
  }

  int getCallCount() {
    return handlerLabels.size() + exceptionSlots.size() + (usesFuture ? 1 : 0);
  }

  void insertAtStart(CodeBuilder builder) {
    if (usesFuture) {
      builder.invokestatic(WORKER_THREAD, "startShortageDetection", ConstantDescs.MTD_void);
    }
    exceptionSlots.forEach(slot -> insertInspection(builder.aload(slot)));
  }

  /** Called with each element in order. */
  void insertBefore(CodeBuilder builder, CodeElement element) {
    if (element instanceof LabelTarget target && handlerLabels.contains(target.label())) {
      isAtHandlerStart = true;
    } else if (isAtHandlerStart && element instanceof Instruction) {
      isAtHandlerStart = false;
      // A frame identifies an uninitialized object by the label of its instruction.
      if (!(element instanceof NewObjectInstruction)) {
        insertInspection(builder.dup());
      }
    }
  }

  /** Adds {@code entry}, but ends it before its handler's first store, which cannot throw. */
  void addHandlerEntry(CodeBuilder builder, ExceptionCatch entry) {
    if (!handlerLabels.contains(entry.handler()) || !coversHandler(entry)) {
      builder.with(entry);
    } else if (code.labelToBci(entry.tryStart()) < code.labelToBci(entry.handler())) {
      builder.with(
          ExceptionCatch.of(entry.handler(), entry.tryStart(), entry.handler(), entry.catchType()));
    }
  }

  private boolean coversHandler(ExceptionCatch entry) {
    int handlerIndex = code.labelToBci(entry.handler());
    return code.labelToBci(entry.tryStart()) <= handlerIndex
        && handlerIndex < code.labelToBci(entry.tryEnd());
  }

  private static void insertInspection(CodeBuilder builder) {
    builder.invokestatic(WORKER_THREAD, "inspectCaught", INSPECTION_TYPE);
  }
}
