<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>muster-replication</artifactId>
  <description>Raft, as a pure state machine.</description>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-protocol</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
