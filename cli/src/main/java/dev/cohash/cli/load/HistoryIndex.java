package dev.cohash.cli.load;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.HashCode;
import dev.cohash.cli.load.PastLoad.Entry;
import dev.cohash.metadata.commit.FileSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Finds past loads by each thing that identifies files. Results are in the order of commits. */
final class HistoryIndex {
  final ListMultimap<String, PastLoad> loadsByLocation = ArrayListMultimap.create();
  final ListMultimap<Long, PastLoad> loadsByIdentity = ArrayListMultimap.create();
  final ListMultimap<Long, PastLoad> loadsByVersion = ArrayListMultimap.create();
  final ListMultimap<Integer, Entry> entriesByRowHash = ArrayListMultimap.create();
  final ListMultimap<HashCode, Entry> entriesByContent = ArrayListMultimap.create();
  final ListMultimap<Long, Entry> entriesByIdentity = ArrayListMultimap.create();

  HistoryIndex(Stream<PastLoad> loads) {
    loads.forEachOrdered(this::addLoad);
  }

  private void addLoad(PastLoad load) {
    loadsByLocation.put(load.location(), load);
    loadsByIdentity.put(load.identity(), load);
    loadsByVersion.put(load.version(), load);
    for (Entry entry : load.listEntries()) {
      if (entry.file().hasRows()) {
        entriesByContent.put(entry.file().contentHash(), entry);
        entriesByIdentity.put(entry.file().identity(), entry);
        if (entry.file().isStored()) {
          entry.file().rowSample().forEach(hash -> entriesByRowHash.put(hash, entry));
        }
      }
    }
  }

  /** Returns the files that a location had for a table after the last of its {@code loads}. */
  static List<Entry> listCurrentEntries(Collection<PastLoad> loads) {
    List<Entry> entries = new ArrayList<>();
    for (PastLoad load : loads) {
      if (load.scope() == FileSet.Scope.WHOLE) {
        entries.clear();
      } else if (load.scope() == FileSet.Scope.NAMED) {
        load.files()
            .forEach(file -> entries.removeIf(entry -> entry.file().name().equals(file.name())));
      }
      entries.addAll(load.listEntries());
    }
    return entries;
  }
}
