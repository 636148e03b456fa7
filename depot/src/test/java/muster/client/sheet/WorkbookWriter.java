package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Cells are written here as text, or as {@code #} and a number with any {@code @} and style. A
 * hidden row starts with {@code ^}.
 */
final class WorkbookWriter {
  private static final String OFFICE = "http://schemas.openxmlformats.org/";
  private static final String RELATION = OFFICE + "officeDocument/2006/relationships";
  private static final String STYLES =
      """
      <styleSheet><numFmts><numFmt numFmtId='164' formatCode='d/m/yyyy\\ h:mm'/>
      <numFmt numFmtId='165' formatCode='000'/><numFmt numFmtId='166' formatCode='#,##0 "sheds"'/>
      <numFmt numFmtId='167' formatCode='DRAWN'/></numFmts>
      <fonts><font><strike val='0'/></font><font><b/><strike/></font></fonts>
      <cellStyleXfs><xf numFmtId='9' fontId='1'/></cellStyleXfs>
      <cellXfs><xf numFmtId='0'/><xf numFmtId='14'/><xf numFmtId='164'/><xf numFmtId='165'/>
      <xf numFmtId='166'/><xf numFmtId='167'/><xf fontId='1'/><xf numFmtId='9'/><xf numFmtId='3'/></cellXfs>
      <dxfs><dxf><font><b/></font></dxf><dxf><font><strike/></font></dxf></dxfs></styleSheet>\
      """;

  String properties = "";
  String before = "";
  String saved = "";
  String after = "";
  String table = "";
  String format = "General";

  TableFile write(TableFile file, String... tabs) throws IOException {
    StringBuilder names = new StringBuilder();
    StringBuilder relations = new StringBuilder();
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file.content()))) {
      for (int i = 0; i < tabs.length; i++) {
        names.append("<sheet name='Tab%1$d' sheetId='%1$d' r:id='r%1$d'/>".formatted(i));
        relations.append(
            "<Relationship Id='r%1$d' Type='%2$s/worksheet' Target='worksheets/%1$d.xml'/>"
                .formatted(i, RELATION));
        put(zip, "xl/worksheets/" + i + ".xml", sheetOf(tabs[i]));
      }
      String relation =
          "<Relationship Id='%1$s' Type='" + RELATION + "/%1$s' Target='/xl/%2$s.xml'/>";
      relations.append(relation.formatted("styles", "styles"));
      put(
          zip,
          "_rels/.rels",
          "<Relationships>"
              + relation.formatted("officeDocument", "workbook")
              + relation.formatted("core-properties", "core")
              + "</Relationships>");
      put(zip, "xl/_rels/workbook.xml.rels", "<Relationships>" + relations + "</Relationships>");
      put(
          zip,
          "xl/core.xml",
          "<coreProperties><modified>" + saved + "</modified></coreProperties>");
      put(
          zip,
          "xl/worksheets/_rels/0.xml.rels",
          "<Relationships>" + relation.formatted("table", "table") + "</Relationships>");
      put(zip, "xl/table.xml", "<table>" + table + "</table>");
      put(zip, "xl/styles.xml", STYLES.replace("DRAWN", format));
      put(
          zip,
          "xl/workbook.xml",
          "<workbook xmlns:r='%s'>%s<sheets>%s</sheets></workbook>"
              .formatted(RELATION, properties, names));
    }
    return file;
  }

  private String sheetOf(String rows) {
    StringBuilder xml = new StringBuilder("<worksheet>" + before + "<sheetData>");
    int number = 0;
    for (String row : rows.split("~", -1)) {
      xml.append("<row r='").append(++number).append(row.startsWith("^") ? "' hidden='1'>" : "'>");
      for (String cell : row.replaceFirst("^\\^", "").split(",", -1)) {
        String[] styled = (cell + "@0").split("@", -1);
        xml.append(
            cell.startsWith("<")
                ? cell.replace(';', ',')
                : cell.startsWith("#")
                    ? "<c s='%s'><v>%s</v></c>".formatted(styled[1], styled[0].substring(1))
                    : "<c t='inlineStr'><is><t>" + cell + "</t></is></c>");
      }
      xml.append("</row>");
    }
    return xml + "</sheetData>" + after + "</worksheet>";
  }

  private static void put(ZipOutputStream zip, String name, String xml) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    zip.write(xml.getBytes(UTF_8));
  }
}
