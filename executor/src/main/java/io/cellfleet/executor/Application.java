package io.cellfleet.executor;

import static java.util.Objects.requireNonNull;

import io.cellfleet.api.Cell;
import io.cellfleet.api.TaskReference;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.MethodSignature;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.storage.schema.SchemaHistory;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.executor.schema.ClassFiles;
import io.cellfleet.executor.schema.ScannedStates;
import io.cellfleet.executor.schema.SchemaBuilder;
import io.cellfleet.executor.schema.StoredClasses;
import io.cellfleet.executor.schema.TriggerTarget;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The cell types that a node serves, with their configuration. Immutable and thread-safe. */
public final class Application {
  /** Few enough that repeated samples meet existing state as well as new cells. */
  private static final int SAMPLE_CELL_COUNT = 64;

  public static final int DEFAULT_TASK_CONCURRENCY = 256;

  private final Map<String, CellType> types;
  private final ApplicationConfig config;
  private final CellLogSink logSink;
  private final CallTracer tracer;
  private final int taskConcurrency;

  private Application(
      Map<String, CellType> types,
      ApplicationConfig config,
      CellLogSink logSink,
      CallTracer tracer,
      int taskConcurrency) {
    this.taskConcurrency = taskConcurrency;
    this.types = new LinkedHashMap<>(types);
    this.config = config;
    this.logSink = logSink;
    this.tracer = tracer;
  }

  /**
   * Loads every {@link Cell} class in {@code jars}, which share one class loader.
   *
   * @throws ApplicationLoadException if a JAR is unreadable, a cell class is invalid, or there is
   *     none
   */
  public static Application load(List<Path> jars) {
    List<Class<?>> cellClasses = ApplicationClassLoader.loadCellClasses(jars);
    if (cellClasses.isEmpty()) {
      throw new ApplicationLoadException("No class is annotated with @Cell in " + jars);
    }
    return fromClasses(cellClasses);
  }

  /**
   * Uses classes that are already loaded, and so have no cancellation checks.
   *
   * @throws ApplicationLoadException if a cell class is invalid
   */
  public static Application fromClasses(List<Class<?>> cellClasses) {
    Map<String, CellType> types = new TreeMap<>();
    var classFiles = new ClassFiles();
    for (Class<?> cellClass : cellClasses) {
      CellType type;
      try (var _ = new ContextClassLoaderScope(cellClass.getClassLoader())) {
        type = CellType.fromClass(cellClass, classFiles);
      }
      CellType duplicate = types.put(type.name(), type);
      if (duplicate != null) {
        throw new ApplicationLoadException(
            "Cell type '%s' is declared by both %s and %s"
                .formatted(type.name(), duplicate.cellClass().getName(), cellClass.getName()));
      }
    }
    return new Application(
        types,
        ApplicationConfig.EMPTY,
        new NodeLogSink(),
        CallTracer.NONE,
        DEFAULT_TASK_CONCURRENCY);
  }

  public Application withConfig(ApplicationConfig newConfig) {
    return new Application(types, newConfig, logSink, tracer, taskConcurrency);
  }

  /** Returns a copy whose cells log to {@code newLogSink} instead of the node's log. */
  public Application withLogSink(CellLogSink newLogSink) {
    return new Application(types, config, newLogSink, tracer, taskConcurrency);
  }

  public Application withTracer(CallTracer newTracer) {
    return new Application(types, config, logSink, newTracer, taskConcurrency);
  }

  /** Returns a copy that runs at most {@code newConcurrency} attempts of tasks at a time. */
  public Application withTaskConcurrency(int newConcurrency) {
    return new Application(types, config, logSink, tracer, newConcurrency);
  }

  int getTaskConcurrency() {
    return taskConcurrency;
  }

  public CallTracer getTracer() {
    return tracer;
  }

  ApplicationConfig getConfig() {
    return config;
  }

  CellLogSink getLogSink() {
    return logSink;
  }

  /**
   * Loads the same classes again, and runs the static initializers of {@code initializedNames}.
   *
   * @throws ApplicationLoadException if one of them fails, or the classes are not from JARs
   */
  Application reloadClasses(Collection<String> initializedNames) {
    if (!(getClassLoader(types.keySet().iterator().next())
        instanceof ApplicationClassLoader loader)) {
      throw new ApplicationLoadException("The cell classes were not loaded from JARs");
    }
    ApplicationClassLoader copy = loader.createCopy();
    List<Class<?>> cellClasses =
        types.values().stream()
            .<Class<?>>map(type -> copy.initializeClass(type.cellClass().getName()))
            .toList();
    initializedNames.forEach(copy::initializeClass);
    return new Application(
        fromClasses(cellClasses).types, config, logSink, tracer, taskConcurrency);
  }

  /**
   * Returns the names and types that this version stores in state, alarms and messages.
   *
   * @throws IllegalArgumentException if a {@code @Replaces} annotation is invalid
   */
  public ApplicationSchema describeSchema() {
    // First what release 0.2.0 finds, whose fingerprint is all that an upgraded bucket has.
    var builder = new SchemaBuilder();
    for (CellType type : types.values()) {
      builder.addCellType(type.name(), type.cellClass(), type.states());
      addMethods(builder, type, method -> !type.isBridged(method));
      for (TaskMethod task : type.tasks().values()) {
        builder.addMethod(
            type.name(),
            task.getStoredName(),
            task.getArgument().getType(),
            /* triggerTarget= */ true);
        builder.addSignature(
            createSignature(type, task.getStoredName()).setTask(true),
            task.getResultType(),
            /* awaited= */ true);
      }
    }
    builder.checkReplacedPaths();
    ApplicationSchema partial = builder.buildSchema();
    for (CellType type : types.values()) {
      type.indirectStates()
          .forEach(state -> builder.addState(type.name(), state, StoredClass.Origin.INDIRECT_SCAN));
      addMethods(builder, type, type::isBridged);
    }
    ApplicationSchema schema = builder.buildSchema();
    return schema.getMembersList().equals(partial.getMembersList())
        ? schema
        : schema.toBuilder()
            .setPartialFingerprint(SchemaHistory.computeFingerprint(partial))
            .build();
  }

  /**
   * Returns the layout in this version of each class that {@code recorded} names and that it has.
   * It can run static initializers.
   */
  public List<StoredClass> describeClasses(List<StoredClass> recorded) {
    List<StoredClass> layouts = new ArrayList<>();
    for (StoredClass entry : recorded) {
      CellType type = types.get(SchemaPaths.getCellType(entry.getPath()));
      if (type != null) {
        try (var _ = new ContextClassLoaderScope(type.cellClass().getClassLoader())) {
          StoredClasses.findCurrentLayout(entry, type.cellClass()).ifPresent(layouts::add);
        }
      }
    }
    return layouts;
  }

  /** Returns the states that the scan has found for the existing cell type {@code type}. */
  ScannedStates getScannedStates(String type) {
    return requireNonNull(types.get(type)).scannedStates();
  }

  private void addMethods(SchemaBuilder builder, CellType type, Predicate<CellMethod> filter) {
    for (CellMethod method : type.storedMethods().values()) {
      if (filter.test(method)) {
        boolean callee = isTarget(type, method, /* callee= */ true);
        builder.addMethod(
            type.name(),
            method.getStoredName(),
            method.getArgumentType(),
            method.getKind() == MethodKind.HANDLER
                || callee
                || isTarget(type, method, /* callee= */ false));
        builder.addSignature(
            createSignature(type, method.getStoredName()).setDefersReply(method.canDeferReply()),
            method.getResultType(),
            callee && !method.canDeferReply());
        OutcomeType outcome = method.getOutcomeType();
        if (outcome != null) {
          builder.addOutcome(
              type.name(), method.getStoredName(), outcome.resultType(), outcome.gathered());
        }
      }
    }
  }

  private boolean isTarget(CellType type, CellMethod method, boolean callee) {
    var target = new TriggerTarget(type.cellClass().getName(), method.getName(), callee);
    return types.values().stream().anyMatch(sender -> sender.triggerTargets().contains(target));
  }

  private static MethodSignature.Builder createSignature(CellType type, String storedName) {
    return MethodSignature.newBuilder()
        .setPath(SchemaPaths.formatMethodPath(type.name(), storedName));
  }

  /** Returns the commands and queries, ordered by type and then by name. */
  public List<CellMethod> listClientMethods() {
    return types.values().stream()
        .flatMap(type -> type.methods().values().stream())
        .filter(method -> method.getKind() != MethodKind.HANDLER)
        .toList();
  }

  /** Returns a method of any kind, or nothing if the type or the method is unknown. */
  public Optional<CellMethod> findMethod(String type, String method) {
    CellType cellType = types.get(type);
    return Optional.ofNullable(cellType == null ? null : cellType.methods().get(method));
  }

  /** Returns the method of {@code request}, which an alarm or message gives by its stored name. */
  Optional<CellMethod> findMethod(CellRequest request) {
    return CellMethod.hasTrigger(request)
        ? Optional.ofNullable(types.get(request.getType()))
            .map(type -> type.storedMethods().get(request.getMethod()))
        : findMethod(request.getType(), request.getMethod());
  }

  boolean hasAnyTask() {
    return types.values().stream().anyMatch(type -> !type.tasks().isEmpty());
  }

  public Optional<TaskMethod> findTask(String type, String storedName) {
    return Optional.ofNullable(types.get(type)).map(cellType -> cellType.tasks().get(storedName));
  }

  /**
   * Returns the tasks that {@code reference} names: one for each cell type that declares or
   * inherits it.
   */
  public List<TaskMethod> resolveTasks(TaskReference<?, ?> reference) {
    ReferencedMethod target = ReferencedMethod.ofTask(reference);
    return types.values().stream()
        .flatMap(type -> type.tasks().values().stream())
        .filter(task -> task.isNamedBy(target))
        .toList();
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code reference} names a task of {@code type}.
   */
  TaskMethod resolveTask(String type, TaskReference<?, ?> reference) {
    ReferencedMethod target = ReferencedMethod.ofTask(reference);
    return requireNonNull(types.get(type)).tasks().values().stream()
        .filter(task -> task.isNamedBy(target))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "%s::%s is not a @Task of the class of cell type '%s'"
                    .formatted(target.cellClass().getName(), target.name(), type)));
  }

  /** Explains why clients cannot call {@code type.method}, and lists the valid names. */
  public String describeUnknownMethod(String type, String method) {
    CellType cellType = types.get(type);
    if (cellType == null) {
      return "This node has no cell type '%s'; the valid names are %s"
          .formatted(type, types.keySet());
    }
    List<String> methodNames =
        cellType.methods().entrySet().stream()
            .filter(entry -> entry.getValue().getKind() != MethodKind.HANDLER)
            .map(Map.Entry::getKey)
            .toList();
    return "Cell type '%s' has no command or query '%s' on this node; the valid names are %s"
        .formatted(type, method, methodNames);
  }

  /**
   * Returns the method that a method reference such as {@code Cart::addItem} names.
   *
   * @throws IllegalArgumentException if that is not a method of one of this application's types
   */
  public CellMethod resolveReference(Serializable reference) {
    ReferencedMethod target = ReferencedMethod.of(reference);
    return findMethod(getTypeName(target.cellClass()), target.name())
        .orElseThrow(() ->
            new IllegalArgumentException(
                "%s::%s is not annotated with @Command, @Query or @Handler"
                    .formatted(target.cellClass().getName(), target.name())));
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code cellClass} is not one of this application's.
   */
  public String getTypeName(Class<?> cellClass) {
    for (CellType type : types.values()) {
      if (type.cellClass() == cellClass) {
        return type.name();
      }
    }
    throw new IllegalArgumentException(
        "%s is not the class of any of the loaded cell types %s"
            .formatted(cellClass.getName(), types.keySet()));
  }

  Set<String> getTypeNames() {
    return types.keySet();
  }

  /** Returns the class loader of the existing cell type {@code type}. */
  ClassLoader getClassLoader(String type) {
    return requireNonNull(types.get(type)).cellClass().getClassLoader();
  }

  /** Loads and links the classes that the cell classes use. It runs none of their code. */
  public void preloadClasses(BooleanSupplier stopRequested) {
    ClassPreloader.preloadClasses(
        types.values().stream().<Class<?>>map(CellType::cellClass).toList(), stopRequested);
  }

  /**
   * Returns one synthetic request per command and query, with new ids and arguments. They are for
   * the runtime's own warm-up cells: a user's cell code must run only for a real request.
   */
  public List<CellRequest> createSampleRequests(RandomGenerator random) {
    return listClientMethods().stream()
        .map(method ->
            method.createSampleRequest("sample-" + random.nextInt(SAMPLE_CELL_COUNT), random))
        .toList();
  }
}
