package muster.client.sheet;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import muster.client.table.Table.Row;
import org.jspecify.annotations.Nullable;

/** The words by which spreadsheets, in many languages, label a total or a balance. */
final class TotalLabel {
  private static final String WORDS =
      "(?:grand |sub[- ]?|sous[- ])?(?:total(?:s|es?|i)?|totaux|totaal)|^sum$|(?:gesamt|zwischen)?summe"
          + "|(?:ins)?gesamt|(?:gesamt|teil)?ergebnis|toplam|jumlah|(?:общий )?итого?|всего|[ув]сього|разом"
          + "|(?:ال)?مجموع|(?:ال)?[إا]جمالي|जम्मा|कुल|মোট|[合总總総小集][计計]|汇总|총?합계|소계|요약";

  private static final int FLAGS = Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE;

  /** At the start or end of a cell, or of a part of a key. */
  private static final Pattern LABEL =
      Pattern.compile(
          "(?:^|/)[(*]*(?:%1$s)(?![\\p{L}\\p{M}])|[ (_-](?:%1$s)[):*]*(?:$|/)".formatted(WORDS),
          FLAGS);

  /** Unlike a bare "total", these never describe a real row. */
  private static final Pattern OUTRIGHT =
      Pattern.compile("\\W*(?:(?:grand |sub[- ]?|sous[- ])total|zwischensumme)\\W*", FLAGS);

  /** What is brought forward from other rows, anywhere in a cell. */
  private static final Pattern BALANCE =
      Pattern.compile(
          "(?<![a-z0-9/])(?=\\p{L})(?:(?:brought|carried|carry|balance)[- ]?(?:forward|fwd|over|down)|[bc][/.]f(?:wd)?(?![\\p{L}\\p{N}])"
              + "|(?:opening|closing|beginning|starting|ending|initial|previous)[- _](?:bal|stock|inventory)"
              + "|^(?:(?:stock|balance)[- _](?:[oi]n[- _]hand|balance)|(?:current|final|remaining)[- _](?:stock|balance))\\W*$"
              + "|^(?:opening|balance|saldo|solde|остаток|залишок)\\W*$|bal(?:ance)?\\.? [bc]/?[df]\\b|[àa] reporter|report à nouveau"
              + "|(?:solde|saldo|stock|stok|estoque|existencias?|inventario|giacenza) (?:ini[ctz]|final|anterior|pr[ée]c[ée]dent|report|d.ouverture|awal|akhir)"
              + "|suma y sigue|riporto|(?:begin|eind)(?:saldo|voorraad)|[üu]bertrag\\b|(?:saldo)?vortrag|(?:anfangs|end)bestand"
              + "|dev(?:ir|reden)\\b|pindahan|сальдо|(?:входящий|начальный) остаток|остаток на|залишок на"
              + "|رصيد (?:ال)?(?:افتتاحي|سابق|مرحل|أول)|अ\\.?ल्या|(?:प्रारंभिक|पिछला) शेष|প্রারম্ভিক (?:জের|মজুদ)|期初|结转|結轉|繰越|이월)",
          FLAGS);

  private static final Pattern MARKS = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]+");

  private static final int MAX_REMEMBERED = 50_000;
  private static final int MAX_REMEMBERED_CHARS = 64;

  /** Most cells with words come again and again, and the patterns are slow. */
  private final Set<String> unlabelled = new HashSet<>();

  /** Whether any cell has the label of a total or of a balance. */
  boolean mayLabel(Row row) {
    for (String cell : row.texts()) {
      // Such as b/f, for brought forward.
      boolean mayBeShort = cell.indexOf('f') > 0 || cell.indexOf('F') > 0;
      if ((mayBeShort || mayHaveWord(cell)) && !unlabelled.contains(cell)) {
        if (isIn(cell) || BALANCE.matcher(cell).find()) {
          return true;
        }
        if (unlabelled.size() < MAX_REMEMBERED && cell.length() <= MAX_REMEMBERED_CHARS) {
          unlabelled.add(cell);
        }
      }
    }
    return false;
  }

  static boolean isIn(String text) {
    return mayHaveWord(text) && LABEL.matcher(text).find();
  }

  static boolean isBalance(Row row) {
    return row.texts().stream().anyMatch(cell -> BALANCE.matcher(cell).find());
  }

  /** Spares the pattern numbers, times and codes. No word has under three ASCII letters alone. */
  private static boolean mayHaveWord(String text) {
    int letters = 0;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      letters = Character.isLetter(next) ? letters + 1 : 0;
      if (letters == 3 || next > '~') {
        return true;
      }
    }
    return false;
  }

  /** The first cell that has a label, or "". */
  static String cellIn(Row row) {
    return row.texts().stream().filter(TotalLabel::isIn).findFirst().orElse("");
  }

  static boolean isOutrightIn(Row row) {
    return row.texts().stream().anyMatch(OUTRIGHT.asMatchPredicate());
  }

  /** Whether a label stands alone, or with a cell of the other row, as "North total" does. */
  static boolean namesOnly(Row total, @Nullable Row other) {
    return total.texts().stream()
        .filter(TotalLabel::isIn)
        .map(cell -> letters(LABEL.matcher(cell).replaceAll("")))
        .anyMatch(rest ->
            rest.isEmpty()
                || (other != null
                    && other.texts().stream()
                        .map(TotalLabel::letters)
                        .anyMatch(rest::equalsIgnoreCase)));
  }

  private static String letters(String text) {
    return MARKS.matcher(text).replaceAll("");
  }
}
