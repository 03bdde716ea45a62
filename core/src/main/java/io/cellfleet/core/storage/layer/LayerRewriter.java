package io.cellfleet.core.storage.layer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.storage.bucket.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Merges layers, or erases cells from them, one hash range after another. Whatever their size,
 * memory holds about one file of input and one of output. The event loop owns each instance.
 *
 * <p>Once {@code isCancelled} is true, no further step starts, and a running one reads no further
 * batch. The result is then incomplete, and the caller must discard it.
 *
 * @param source the store that holds the inputs
 * @param horizonDateSeconds the date before which idempotency records are dropped
 * @param transform is applied to the merged changes before they are written
 */
public record LayerRewriter(
    LayerStore source,
    long horizonDateSeconds,
    Priority priority,
    StepLimiter limiter,
    BooleanSupplier isCancelled,
    Function<List<CellChange>, CompletableFuture<List<CellChange>>> transform) {
  public LayerRewriter(
      LayerStore source,
      long horizonDateSeconds,
      Priority priority,
      StepLimiter limiter,
      BooleanSupplier isCancelled) {
    this(
        source,
        horizonDateSeconds,
        priority,
        limiter,
        isCancelled,
        CompletableFuture::completedFuture);
  }

  /** Runs a step that reads {@code bytes} within the caller's limits of memory and bandwidth. */
  public interface StepLimiter {
    CompletableFuture<Void> runStep(long bytes, Supplier<CompletableFuture<Void>> step);
  }

  /** Writes one change for each cell of {@code content} in {@code hashes}, and returns the run. */
  public CompletableFuture<List<Layer>> mergeContent(
      ShardContent content, Range<Long> hashes, CheckpointWriter writer) {
    // Small inputs are read in one step, so their indexes need no GET of their own.
    CompletableFuture<List<Layer>> inputs =
        LayerStore.countBytes(content.layers(), hashes) <= source.getMaxFileBytes()
            ? completedFuture(content.layers())
            : openLayers(content.layers());
    return inputs.thenCompose(layers -> {
      var opened = new ShardContent(layers, content.laterChanges());
      return writeRanges(
          opened.splitRange(hashes, source.getMaxFileBytes()),
          range -> LayerStore.countBytes(layers, range),
          range -> readMerged(opened, range),
          writer);
    });
  }

  /** Merges all of {@code layers}, and returns their replacements by key. */
  public CompletableFuture<Map<String, List<Layer>>> mergeLayers(
      List<Layer> layers, Range<Long> hashes, LongFunction<CheckpointWriter> createWriter) {
    return mergeContent(
            new ShardContent(layers, List.of()),
            hashes,
            createWriter.apply(source.computeFileBytes(Layers.sumBytes(layers))))
        .thenApply(outputs -> {
          Map<String, List<Layer>> replacements = new LinkedHashMap<>();
          layers.forEach(input ->
              replacements.put(input.getKey(), replacements.isEmpty() ? outputs : List.of()));
          return replacements;
        });
  }

  /**
   * Erases what the deletions of cells with {@code purgedHashes} have superseded in {@code layers},
   * which are all layers of the shard with {@code shardHashes}.
   *
   * @param createWriter returns a writer for a given size of files
   * @return by key, the replacements of the layers, which must be published together
   */
  public CompletableFuture<Map<String, List<Layer>>> purgeCells(
      List<Layer> layers,
      Range<Long> shardHashes,
      NavigableSet<Long> purgedHashes,
      LongFunction<CheckpointWriter> createWriter) {
    return findLayersWith(layers, purgedHashes)
        .thenCompose(affected ->
            // A merge of all layers then costs little more, and saves a later one.
            4 * Layers.sumBytes(affected) > 3 * Layers.sumBytes(layers)
                ? mergeLayers(layers, shardHashes, createWriter)
                : mergeCells(affected, purgedHashes, createWriter));
  }

  /**
   * Like {@link #purgeCells}, for only some layers of a shard. No other layer may hold one of
   * {@code purgedHashes}.
   */
  public CompletableFuture<Map<String, List<Layer>>> purgeInPlace(
      List<Layer> intactLayers,
      NavigableSet<Long> purgedHashes,
      LongFunction<CheckpointWriter> createWriter) {
    return findLayersWith(intactLayers, purgedHashes)
        .thenCompose(affected -> mergeCells(affected, purgedHashes, createWriter));
  }

  /**
   * Like {@link #mergeLayers}, for only some layers of a shard. The other layers must lie within
   * {@code skippedHashes}, whose changes keep their position in the order of layers.
   */
  public CompletableFuture<Map<String, List<Layer>>> mergeOutside(
      List<Layer> layers,
      Range<Long> shardHashes,
      RangeSet<Long> skippedHashes,
      LongFunction<CheckpointWriter> createWriter) {
    RangeSet<Long> mergedHashes = skippedHashes.complement().subRangeSet(shardHashes);
    List<Layer> inputs =
        layers.stream().filter(layer -> mergedHashes.intersects(Layers.getHashes(layer))).toList();
    if (inputs.isEmpty()) {
      return completedFuture(Map.of());
    }
    Map<String, List<Layer>> replacements = new LinkedHashMap<>();
    inputs.forEach(layer -> replacements.put(layer.getKey(), new ArrayList<>()));
    CompletableFuture<Void> written =
        appendMerged(
            completedFuture(null),
            inputs,
            mergedHashes,
            createWriter,
            requireNonNull(replacements.get(inputs.getFirst().getKey())));
    for (Layer layer : inputs) {
      written =
          appendMerged(
              written,
              List.of(layer),
              skippedHashes.subRangeSet(Layers.getHashes(layer)),
              createWriter,
              requireNonNull(replacements.get(layer.getKey())));
    }
    return written.thenApply(_ -> replacements);
  }

  /** After {@code previous}, merges each range of {@code hashes} into layers of its own. */
  private CompletableFuture<Void> appendMerged(
      CompletableFuture<Void> previous,
      List<Layer> layers,
      RangeSet<Long> hashes,
      LongFunction<CheckpointWriter> createWriter,
      List<Layer> outputs) {
    var content = new ShardContent(layers, List.of());
    long fileBytes = source.computeFileBytes(Layers.sumBytes(layers));
    CompletableFuture<Void> written = previous;
    for (Range<Long> range : hashes.asRanges()) {
      written =
          written
              .thenCompose(_ -> mergeContent(content, range, createWriter.apply(fileBytes)))
              .thenAccept(outputs::addAll);
    }
    return written;
  }

  /**
   * Returns, opened and oldest first, those of {@code layers} that may hold one of {@code hashes}.
   */
  private CompletableFuture<List<Layer>> findLayersWith(
      List<Layer> layers, NavigableSet<Long> hashes) {
    return openLayers(
            layers.stream().filter(layer -> !selectHashes(layer, hashes).isEmpty()).toList())
        .thenApply(opened ->
            opened.stream().filter(layer -> !selectHashes(layer, hashes).isEmpty()).toList());
  }

  /**
   * Rewrites each of {@code affected}, the result of {@link #findLayersWith}. All changes of a cell
   * with one of {@code hashes} are merged into the oldest layer that may hold it, which erases what
   * a deletion has superseded. Every other cell stays in its layer.
   */
  private CompletableFuture<Map<String, List<Layer>>> mergeCells(
      List<Layer> affected,
      NavigableSet<Long> hashes,
      LongFunction<CheckpointWriter> createWriter) {
    Map<String, List<Layer>> replacements = new LinkedHashMap<>();
    NavigableSet<Long> unassignedHashes = new TreeSet<>(hashes);
    CompletableFuture<Void> written = completedFuture(null);
    for (Layer layer : affected) {
      List<Long> mergedHashes = selectHashes(layer, unassignedHashes);
      mergedHashes.forEach(unassignedHashes::remove);
      written =
          written
              .thenCompose(_ ->
                  rewriteLayer(
                      layer,
                      affected,
                      hashes,
                      mergedHashes,
                      createWriter.apply(source.getMaxFileBytes())))
              .thenAccept(outputs -> replacements.put(layer.getKey(), outputs));
    }
    return written.thenApply(_ -> replacements);
  }

  /** Omits the cells of {@code hashes}, and adds those of {@code mergedHashes} from all layers. */
  private CompletableFuture<List<Layer>> rewriteLayer(
      Layer layer,
      List<Layer> affected,
      Set<Long> hashes,
      List<Long> mergedHashes,
      CheckpointWriter writer) {
    var single = new ShardContent(List.of(layer), List.of());
    var all = new ShardContent(affected, List.of());
    Function<Range<Long>, List<Range<Long>>> selectMerged =
        range -> mergedHashes.stream().filter(range).map(Layers::toRange).toList();
    return writeRanges(
        single.splitRange(Layers.getHashes(layer), 2 * source.getMaxFileBytes()),
        range ->
            LayerStore.countBytes(layer, range)
                + selectMerged.apply(range).stream()
                    .mapToLong(cell -> LayerStore.countBytes(affected, cell))
                    .sum(),
        range ->
            readMerged(single, range)
                .thenCombine(
                    Futures.flatMapAll(selectMerged.apply(range), cell -> readMerged(all, cell)),
                    (own, merged) ->
                        Stream.concat(
                            own.stream().filter(change -> !hashes.contains(change.getHash())),
                            merged.stream()))
                .thenCompose(changes ->
                    source
                        .getScope()
                        .compute(() ->
                            changes
                                .sorted(Comparator.comparingLong(CellChange::getHash))
                                .toList())),
        writer);
  }

  private CompletableFuture<List<Layer>> writeRanges(
      List<Range<Long>> ranges,
      ToLongFunction<Range<Long>> countBytes,
      Function<Range<Long>, CompletableFuture<List<CellChange>>> reader,
      CheckpointWriter writer) {
    CompletableFuture<Void> written = completedFuture(null);
    for (Range<Long> range : ranges) {
      Function<List<CellChange>, CompletableFuture<Void>> write =
          range.equals(ranges.getLast())
              ? changes -> Futures.discardResult(writer.finishRun(changes))
              : writer::appendChanges;
      Supplier<CompletableFuture<Void>> step =
          () ->
              reader
                  .apply(range)
                  .thenCompose(transform)
                  .thenCompose(changes -> runUnlessCancelled(() -> write.apply(changes)))
                  .exceptionallyCompose(failure ->
                      Futures.unwrapFailure(failure) instanceof CancellationException
                              && isCancelled.getAsBoolean()
                          ? completedFuture(null)
                          : failedFuture(failure));
      written =
          written.thenCompose(_ ->
              runUnlessCancelled(() ->
                  limiter.runStep(countBytes.applyAsLong(range), () -> runUnlessCancelled(step))));
    }
    return written.thenApply(_ -> writer.listLayers());
  }

  private CompletableFuture<Void> runUnlessCancelled(Supplier<CompletableFuture<Void>> step) {
    return isCancelled.getAsBoolean() ? completedFuture(null) : step.get();
  }

  private CompletableFuture<List<CellChange>> readMerged(ShardContent content, Range<Long> hashes) {
    return content.readMerged(
        source.getScope(), source, hashes, horizonDateSeconds, priority, isCancelled);
  }

  private CompletableFuture<List<Layer>> openLayers(List<Layer> layers) {
    return Futures.mapAll(layers, layer -> source.openLayer(layer, priority));
  }

  private List<Long> selectHashes(Layer layer, NavigableSet<Long> hashes) {
    Range<Long> span = Layers.getHashes(layer);
    return hashes.subSet(span.lowerEndpoint(), span.upperEndpoint()).stream()
        .filter(hash -> source.mayContain(List.of(layer), hash))
        .toList();
  }
}
