package io.muster.client.engine;

final class Call {}
