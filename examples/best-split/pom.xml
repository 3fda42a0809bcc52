<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>muster-best-split</artifactId>
  <description>An object type to deploy: it keeps the best split seen.</description>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.muster</groupId><artifactId>muster-types</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
  <build><finalName>best-split</finalName></build>
</project>
