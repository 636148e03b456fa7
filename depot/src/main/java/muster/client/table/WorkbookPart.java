package muster.client.table;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import muster.client.input.TypedText;
import muster.client.table.TabCell.Flaw;
import muster.proof.codec.MalformedException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;

/**
 * The elements of one XML file in a workbook, in order. Namespaces are passed over, since they are
 * all that sets the strict format apart.
 */
final class WorkbookPart implements Closeable {
  static final String TOO_LARGE = "it is too large for a workbook; save the tab as CSV";

  /** How ECMA-376 writes a character that XML cannot hold, such as a carriage return. */
  private static final Pattern ESCAPED = Pattern.compile("_x(\\p{XDigit}{4})_");

  private final InputStream in;
  private final XMLStreamReader xml;
  private int depth;

  WorkbookPart(ZipFile zip, String name) throws IOException, XMLStreamException {
    in = zip.getInputStream(entryIn(zip, name));
    XMLInputFactory factory = new InputFactoryImpl();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    xml = factory.createXMLStreamReader(in);
  }

  /** Opens it once it has been unpacked whole, since the library checks no size or checksum. */
  static WorkbookPart checked(ZipFile zip, String name, long maxBytes)
      throws IOException, XMLStreamException {
    ZipArchiveEntry entry = entryIn(zip, name);
    try (var in = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
      MalformedException.require(in.skip(maxBytes + 1) <= maxBytes, TOO_LARGE);
      if (in.getChecksum().getValue() != entry.getCrc()) {
        throw new ZipException("it is damaged");
      }
    }
    return new WorkbookPart(zip, name);
  }

  private static ZipArchiveEntry entryIn(ZipFile zip, String name) throws ZipException {
    ZipArchiveEntry entry = zip.getEntry(name);
    if (entry == null) {
      throw new ZipException("it lacks " + name);
    }
    return entry;
  }

  /** How many elements are open. */
  int depth() {
    return depth;
  }

  /** Goes to the start of the next element within the one of that depth, or else to its end. */
  boolean nextWithin(int outer) throws XMLStreamException {
    while (depth >= outer && xml.hasNext()) {
      int event = xml.next();
      if (event == XMLStreamReader.START_ELEMENT) {
        depth++;
        return true;
      }
      depth -= event == XMLStreamReader.END_ELEMENT ? 1 : 0;
    }
    return false;
  }

  String name() {
    return xml.getLocalName();
  }

  /** It is empty if there is none. */
  String attribute(String name) {
    return Objects.requireNonNullElse(xml.getAttributeValue(null, name), "");
  }

  int number(String name, int otherwise) {
    String text = attribute(name);
    return text.isEmpty() ? otherwise : Integer.parseInt(text);
  }

  boolean flag(String name) {
    return attribute(name).matches("1|true");
  }

  boolean isStrike() {
    return name().equals("strike") && (attribute("val").isEmpty() || flag("val"));
  }

  String text() throws XMLStreamException {
    depth--;
    return xml.getElementText();
  }

  /** This element as a cell's text, which may be made of runs with fonts of their own. */
  TabCell richText() throws XMLStreamException {
    StringBuilder text = new StringBuilder();
    boolean isStruck = false;
    boolean isPhonetic = false;
    for (int outer = depth; nextWithin(outer); ) {
      isStruck |= isStrike();
      isPhonetic |= name().equals("rPh");
      if (name().equals("t") && !isPhonetic) {
        text.append(text());
      }
    }
    return textCell(text.toString()).with(isStruck ? Flaw.STRUCK : null);
  }

  static TabCell textCell(String stored) {
    String text =
        stored.contains("_x")
            ? ESCAPED
                .matcher(stored)
                .replaceAll(code ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(code.group(1), 16))))
            : stored;
    return new TabCell(TypedText.tidy(text), TabCell.Type.TEXT, null);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
