package muster.client.attach;

/** What a unit knows of a file that one of its records lists, from the worst to the best. */
public enum FileState {
  /** It is not known to be saved, and the unit has no sound copy to send. */
  LOST,

  /** It is being sent, or a hub is being asked about it. */
  UNSAVED,

  /** The unit has checked receipts for it, or its record has been erased. */
  SAVED
}
