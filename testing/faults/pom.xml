<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>muster-faults</artifactId>
  <description>Records what clients of a real cluster send and get back, and checks it against the promises.</description>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.muster</groupId><artifactId>muster-simulation</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
