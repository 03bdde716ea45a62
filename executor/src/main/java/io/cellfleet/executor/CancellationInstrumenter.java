package io.cellfleet.executor;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Inserts {@link WorkerThread#checkCancellation} at each method entry, backward branch and switch,
 * so that every loop and recursion in application code passes a check. Thread-safe.
 */
final class CancellationInstrumenter {
  private static final ClassDesc WORKER_THREAD = ClassDesc.of(WorkerThread.class.getName());

  private final ClassFile classFile;

  CancellationInstrumenter(ClassLoader loader) {
    // Stack maps are recomputed from the class hierarchy. A library may refer to an optional
    // dependency that is absent, which then counts as a direct subclass of Object.
    ClassHierarchyResolver resolver =
        ClassHierarchyResolver.ofResourceParsing(loader)
            .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object))
            .cached(ConcurrentHashMap::new);
    classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
  }

  byte[] instrumentClass(byte[] bytes) {
    return classFile.transformClass(
        classFile.parse(bytes),
        ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(CheckInserter::new)));
  }

  private static final class CheckInserter implements CodeTransform {
    private final Set<Label> precedingLabels = new HashSet<>();

    @Override
    public void atStart(CodeBuilder builder) {
      insertCheck(builder);
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      switch (element) {
        case LabelTarget target -> precedingLabels.add(target.label());
        case BranchInstruction branch when precedingLabels.contains(branch.target()) ->
            insertCheck(builder);
        case LookupSwitchInstruction _, TableSwitchInstruction _ -> insertCheck(builder);
        default -> {}
      }
      builder.with(element);
    }

    private static void insertCheck(CodeBuilder builder) {
      builder.invokestatic(WORKER_THREAD, "checkCancellation", ConstantDescs.MTD_void);
    }
  }
}
