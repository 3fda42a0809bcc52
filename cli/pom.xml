<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>muster-cli</artifactId>
  <description>The muster command.</description>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.muster</groupId><artifactId>muster-simulation</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.muster</groupId><artifactId>muster-bench</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.muster</groupId><artifactId>muster-random-forest</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId></dependency>
  </dependencies>
</project>
