<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>muster</groupId>
    <artifactId>muster</artifactId>
    <version>0.5.1</version>
  </parent>
  <artifactId>transport</artifactId>
  <name>muster-transport</name>
  <description>Packets, pacing, relaying and flow control, with no I/O</description>

  <dependencies>
    <dependency>
      <groupId>muster</groupId>
      <artifactId>proof</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
