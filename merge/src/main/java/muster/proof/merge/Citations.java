package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Refs.Marks;

/**
 * The cells of a sheet's row that may be a waybill or a truck's ref. Its blob ends with them, so
 * that a load which is also on record under that name is seen to count twice.
 */
public final class Citations {
  /** Any later ones are ignored. */
  public static final int MAX_IN_A_ROW = 4;

  private static final String MARK = "\n#";
  private static final Pattern DIGEST = Pattern.compile("=[0-9a-f]{16}");

  private Citations() {}

  /** The cell that stands for a name or a request id, in any spelling, and does not show it. */
  public static String digestOf(String label) {
    return "=" + TakeIds.shortHex(Spelling.foldName(label));
  }

  /** A row's blob, with the first of these cells at its end. */
  public static byte[] blob(byte[] start, List<String> cells) {
    String end =
        cells.stream().limit(MAX_IN_A_ROW).map(cell -> MARK + cell).collect(Collectors.joining());
    return new Encoder().raw(start).raw(end.getBytes(UTF_8)).toByteArray();
  }

  /**
   * The texts by which another record of a row's load may go: the citations of a delivery, or the
   * ids of the takes that an issue cites or is named by. An issue need not be a row.
   */
  public static List<String> labelsOf(FieldRecord row) {
    if (row.op() != Op.ADD
        || (row.details().row() == null && row.details().name().isEmpty())
        || row.details().role() == RecordRole.TAKE
        || row.valueText().equals("0")) {
      return List.of();
    }
    List<String> labels = new ArrayList<>(cellsOf(row));
    boolean issues = row.valueText().startsWith("-");
    if (issues) {
      labels.add(row.details().name());
    }
    labels.removeIf(String::isEmpty);
    labels.replaceAll(text -> issues ? TakeIds.labelOf(text, Series.of(row)) : text);
    return labels;
  }

  /** The digests of its labels. From version 4, a cell may be one itself, and marks are cited. */
  public static List<String> digestsCitedBy(FieldRecord row, QueryVersion version) {
    List<String> labels = labelsOf(row);
    boolean fourth = version.isAtLeast(QueryVersion.V4);
    if (labels.isEmpty()) {
      return fourth && Trucks.isTake(row)
          ? Marks.ofTake(row).sought().map(mark -> digestWithAmount(mark, row)).toList()
          : labels;
    }
    List<String> digests = new ArrayList<>();
    labels.forEach(label -> digests.add(digestOf(label)));
    if (fourth) {
      cellsOf(row).stream().filter(DIGEST.asMatchPredicate()).forEach(digests::add);
    }
    if (fourth && row.valueText().startsWith("-")) {
      Stream.concat(cellsOf(row).stream(), Stream.of(row.details().name()))
          .flatMap(ref -> Marks.of(ref, new BigInteger(row.valueText())).sought())
          .forEach(mark -> digests.add(digestOf(mark)));
    }
    return digests;
  }

  /** Those by which a row may cite this add. */
  public static Stream<String> digestsNaming(FieldRecord add, QueryVersion version) {
    boolean fourth = version.isAtLeast(QueryVersion.V4);
    Stream<String> exact = Inclusions.textsOf(add).map(Citations::digestOf);
    String name = add.details().name();
    return fourth
        ? Stream.concat(exact, Stream.concat(digestsOfForms(name), digestsOfMarks(add)))
        : exact;
  }

  /** Those by which a row may cite a name that a count includes. */
  public static Stream<String> digestsNaming(String included) {
    return Stream.concat(Stream.of(digestOf(included)), digestsOfForms(included));
  }

  /** Those that it cites, and that are compared with what counts include. */
  public static Stream<String> digestsForCounts(FieldRecord add, QueryVersion version) {
    return version.isAtLeast(QueryVersion.V4) && add.details().row() != null
        ? digestsCitedBy(add, version).stream()
        : Stream.empty();
  }

  private static Stream<String> digestsOfForms(String name) {
    return Stream.concat(
            Stream.of(SerialNumbers.stemOf(name)).filter(stem -> !stem.isEmpty()),
            Stream.of(SerialNumbers.numberOf(name)).filter(SerialNumbers::isTelling))
        .map(Citations::digestOf);
  }

  /** The cell by which an issue cites the takes, or a receipt the loads, that have this stem. */
  public static Stream<String> digestOfStem(String ref, boolean isIssue) {
    return Stream.of(SerialNumbers.stemOf(ref))
        .filter(stem -> !stem.isEmpty())
        .map(stem -> digestOf(isIssue ? Refs.markOf(stem) : stem));
  }

  /** Those by which an issue, or another take of its amount, may cite a take. */
  public static Stream<String> digestsOfMarks(FieldRecord add) {
    return Trucks.isTake(add)
        ? Marks.ofTake(add)
            .borne()
            .flatMap(mark -> Stream.of(digestOf(mark), digestWithAmount(mark, add)))
        : Stream.empty();
  }

  private static String digestWithAmount(String mark, FieldRecord take) {
    return digestOf(mark + ":" + take.valueText());
  }

  private static List<String> cellsOf(FieldRecord row) {
    return row.details().row() == null || row.isProtected() || row.blobLength() == 0
        ? List.of()
        : Stream.of(new String(row.blob(), UTF_8).split(MARK, -1))
            .skip(1)
            .limit(MAX_IN_A_ROW)
            .toList();
  }
}
