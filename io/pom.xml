<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>muster</groupId>
    <artifactId>muster</artifactId>
    <version>0.5.1</version>
  </parent>
  <artifactId>io</artifactId>
  <name>muster-io</name>
  <description>The disks, folders, files and TLS that hubs and units both use</description>

  <dependencies>
    <dependency>
      <groupId>muster</groupId>
      <artifactId>protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
