package muster.lab.wait;

import java.util.List;

/**
 * What one unit can expect while nothing changes.
 *
 * @param accepting the working hubs that it can reach, in the order in which it tries them
 * @param saving those of them that are in touch with enough others
 * @param lostHubs how many other hubs it may try
 * @param starts how often the unit has been started again
 * @param roundTripMillis the longest on a record's way, stretched where loss is heavy
 * @param syncMillis the longest that a record must wait for
 */
record UnitOutlook(
    List<Integer> accepting,
    List<Integer> saving,
    int lostHubs,
    int starts,
    double uplink,
    double roundTripMillis,
    double syncMillis) {

  boolean canSave() {
    return !saving.isEmpty();
  }
}
