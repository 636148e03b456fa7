package muster.transport.flow;

import java.util.List;

/** How a hub gets new records. */
public enum Feeding {
  /** It keeps up, and every record is pushed to it. */
  PUSHED,
  /** It is too far behind to use pushes, or its disk refuses them. It pulls at its own pace. */
  CATCHING_UP,
  /** Pushes came faster than it could take them, so it pulls at its own pace. */
  OUTRUN;

  static final List<Feeding> ALL = List.of(values());
}
