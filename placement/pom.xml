<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>muster-placement</artifactId>
  <description>The cluster map, the directory and the planner.</description>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-state</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
  </dependencies>
</project>
