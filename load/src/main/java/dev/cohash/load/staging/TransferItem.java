package dev.cohash.load.staging;

import dev.cohash.load.spool.SpoolFile;
import java.util.ArrayList;
import java.util.List;

/** Consecutive deltas of one partition, which one piece of a transfer carries or names. */
sealed interface TransferItem {
  int getByteCount();

  /** One delta in the coordinator's spool. */
  record Spooled(int partitionIndex, SpoolFile spool, SpoolFile.Extent extent)
      implements TransferItem {
    @Override
    public int getByteCount() {
      return extent.length();
    }
  }

  /**
   * Deltas that the node copies; {@code startsStep} is as in {@link
   * dev.cohash.rpc.load.StageDeltas.Copy}.
   */
  record Staged(StagedDeltas source, int firstDeltaIndex, int deltaCount, boolean startsStep)
      implements TransferItem {
    /** Divides {@code source} into items of about {@link DeltaTransfer#PIECE_BYTES}. */
    static List<TransferItem> divideDeltas(StagedDeltas source, boolean startsStep) {
      int itemDeltaCount =
          Math.clamp(
              (long) source.deltaCount() * DeltaTransfer.PIECE_BYTES / source.byteCount(),
              1,
              source.deltaCount());
      List<TransferItem> items = new ArrayList<>();
      for (int index = 0; index < source.deltaCount(); index += itemDeltaCount) {
        items.add(
            new Staged(
                source,
                index,
                Math.min(itemDeltaCount, source.deltaCount() - index),
                startsStep && index == 0));
      }
      return items;
    }

    /** Assumes that the deltas of the source have equal sizes. */
    @Override
    public int getByteCount() {
      return (int) (source.byteCount() * deltaCount / source.deltaCount());
    }
  }
}
