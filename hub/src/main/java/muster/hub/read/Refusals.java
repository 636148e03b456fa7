package muster.hub.read;

import java.util.ArrayList;
import java.util.List;
import muster.api.Words;
import muster.client.read.Names;
import muster.proof.roster.Quorum;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import org.jspecify.annotations.Nullable;

/** Tells readers when reports cannot be saved, since a complete answer then lacks the news. */
final class Refusals {
  private Refusals() {}

  /** Null while hubs save every unit's reports. */
  static @Nullable List<String> in(HubView view) {
    SyncStatus.Refusing refusing = view.sync().refusing();
    if (ofEveryone(view)) {
      return List.of(
          "Hubs are REFUSING reports, since their disks are full or failing. Any unit may have news that is not here.");
    }
    if (refusing.units().isEmpty()) {
      return null;
    }
    return List.of(
        "Hubs are REFUSING reports from units that have used their share of the disks, and may have news: "
            + Words.some(new Names(view.roster()).units(refusing.units())));
  }

  static boolean ofEveryone(HubView view) {
    return view.sync().refusing().everyone() || tooFewDisksWork(view);
  }

  private static boolean tooFewDisksWork(HubView view) {
    Quorum quorum = view.roster().quorum();
    List<Boolean> writable = new ArrayList<>(List.of(view.writable()));
    for (SyncStatus.Peer peer : view.sync().peers()) {
      if (peer.reach() != SyncStatus.Reach.NONE && quorum.contains(peer.hub())) {
        writable.add(peer.writable());
      }
    }
    return writable.contains(false)
        && writable.stream().filter(works -> works).count() < quorum.receipts();
  }
}
