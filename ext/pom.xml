<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>muster-ext</artifactId>
  <description>Redis's commands and deployed types, behind a group's one hook.</description>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-state</artifactId><version>${project.version}</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <!-- The state's fixtures are shared as source, since a jar of tests is missing whenever tests are skipped. -->
            <id>default-testCompile</id>
            <configuration>
              <compileSourceRoots><root>${project.basedir}/src/test/java</root><root>${project.basedir}/../state/src/test/java</root></compileSourceRoots>
              <testExcludes>
                <exclude>io/muster/state/**/*Test.java</exclude>
                <exclude>io/muster/state/methods/**</exclude>
              </testExcludes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
