package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import muster.api.ApiJson;
import muster.api.PrivateJson;
import muster.proof.crypto.Hash;
import muster.proof.log.Device;

/**
 * Gives each phone's name a {@link Device#number} for good, so that no phone's report replaces
 * another's. The search starts at a hash of the name. A clock that is far ahead cannot be compared
 * with the same phone's while that was right, so it has a number of its own.
 */
public final class DeviceNumbers {
  private static final String AHEAD = "/ahead";

  private final Path folder;
  private final Map<String, Integer> known = new HashMap<>();

  public DeviceNumbers(Path folder) {
    this.folder = folder;
  }

  public synchronized int of(String name, boolean isAhead) throws IOException {
    String phone = name + (isAhead ? AHEAD : "");
    Integer number = known.get(phone);
    if (number == null) {
      number = claim(phone);
      known.put(phone, number);
    }
    return number;
  }

  /** Notes a number that the log gives a phone, and says if it is that of a clock far ahead. */
  synchronized boolean follow(String name, int number) throws IOException {
    boolean seemsAhead = stepsTo(number, name + AHEAD) < stepsTo(number, name);
    return holderOf(number, name + (seemsAhead ? AHEAD : "")).endsWith(AHEAD);
  }

  private static int startOf(String phone) {
    return Math.floorMod(Hash.of(phone.getBytes(UTF_8)).w0(), Device.MAX_NUMBER);
  }

  private static int stepsTo(int number, String phone) {
    return Math.floorMod(number - 1 - startOf(phone), Device.MAX_NUMBER);
  }

  /** A free number goes to the claimant. */
  private String holderOf(int number, String claimant) throws IOException {
    Path file = folder.resolve(number + ".json");
    if (Files.notExists(file)) {
      PrivateJson.replace(file, Map.of("name", claimant));
    }
    return ApiJson.MAPPER.readTree(file.toFile()).path("name").asText();
  }

  private int claim(String phone) throws IOException {
    int start = startOf(phone);
    for (int step = 0; step < Device.MAX_NUMBER; step++) {
      int number = (start + step) % Device.MAX_NUMBER + 1;
      if (holderOf(number, phone).equals(phone)) {
        return number;
      }
    }
    throw new PhoneRefusal(
        403, "4,096 phones have reported through this unit, which is its limit. Use another unit.");
  }
}
